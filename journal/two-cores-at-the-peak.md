# Two cores at the peak
