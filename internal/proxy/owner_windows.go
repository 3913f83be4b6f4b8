package proxy

// checkOwner accepts any directory, since on Windows a user's cache directory is that user's own.
func checkOwner(string) error { return nil }
