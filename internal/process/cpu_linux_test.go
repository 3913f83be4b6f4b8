package process

import (
	"testing"
	"time"
)

func TestProcessorTimeIsReadForTheProcessAndItsCores(t *testing.T) {
	var m CPUMeter
	m.Share()
	for began := time.Now(); readCPUTimes().own < m.then.own+cpuPeriod.Seconds()+0.02; {
		if time.Since(began) > time.Minute {
			t.Fatal("a busy loop is charged no time")
		}
	}
	time.Sleep(time.Until(m.began.Add(cpuPeriod)))
	if share := m.Share(); share <= 0 || share > 2 {
		t.Errorf("after a busy loop the share in use is %v", share)
	}
}
