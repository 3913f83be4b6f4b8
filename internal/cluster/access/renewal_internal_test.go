package access

import "testing"

func TestNobodyWaitsBehindAnothersReadOfAFile(t *testing.T) {
	reading, release, reads := make(chan struct{}), make(chan struct{}), 0
	current, err := follow("ca.pem", func(string) (int, error) {
		if reads++; reads == 2 {
			close(reading)
			<-release
		}
		return reads, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	slow := make(chan int)
	go func() { slow <- current() }()
	if <-reading; current() != 1 {
		t.Error("during a read, a caller does not get what the file last held")
	}
	if close(release); <-slow != 2 || current() != 3 {
		t.Error("the file is not read again")
	}
}
