package load

import "time"

// processTime is not measured on Windows.
func processTime() time.Duration { return 0 }
