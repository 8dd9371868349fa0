package hearsay

import (
	"context"
	"testing"
	"time"
)

// A span would be shorter after the pause, and C would add it to whatever time it then read.
func TestAnExpiryReachesCAsAMoment(t *testing.T) {
	options := SendOptions{Expires: time.Now().Add(time.Hour)}
	first := time.Duration(options.c().lifetime_ns)
	time.Sleep(100 * time.Millisecond)
	for tries := 1; time.Duration(options.c().lifetime_ns) < first-50*time.Millisecond; tries++ {
		if tries == 100 {
			t.Fatal("it depends on when it is worked out")
		}
	}
}

func TestANameInUseIsWaitedForAlsoAfterALongWaitForTheAgent(t *testing.T) {
	results := []error{ErrNoAgent, ErrNameInUse, nil}
	err := askPatiently(context.Background(), func() (err error) {
		if err, results = results[0], results[1:]; err == ErrNoAgent {
			time.Sleep(1100 * time.Millisecond)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestACancelledCallAsksTheAgentForNothing(t *testing.T) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	if err := askPatiently(ctx, func() error { return nil }); err != context.Canceled {
		t.Fatal(err)
	}
}
