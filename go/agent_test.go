package hearsay_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"hearsay"
)

func TestAMachineJoinsAndItsNewWorkerIsAnswered(t *testing.T) {
	f := newFleet(t, "--joinable=true")
	w0 := f.open("w0")
	f.echo(w0)
	run := must(os.MkdirTemp("/dev/shm", "hearsay-test-"))
	t.Cleanup(func() { check(os.RemoveAll(run)) })
	join := &hearsay.JoinOptions{
		Through: string(regexp.MustCompile(`address = "(127[^"]+)"`).FindSubmatch(must(os.ReadFile(f.file)))[1]),
		KeyFile: filepath.Join(filepath.Dir(f.file), "fleet.key"),
		RunDir:  run,
		Zone:    "east",
	}
	f.fails(errorOf(hearsay.StartAgent(hearsay.AgentOptions{Fleet: f.file, Machine: "m2", Join: join})), hearsay.ErrInvalidArgument)
	log := func(_ hearsay.LogLevel, line string) { t.Log(line) }
	join.AgentMemory = 1 << 20
	f.fails(errorOf(hearsay.StartAgent(hearsay.AgentOptions{Machine: "m2", Join: join})), hearsay.ErrInvalidArgument)
	join.AgentMemory = 300 << 20
	t.Cleanup(must(hearsay.StartAgent(hearsay.AgentOptions{Machine: "m2", Log: log, Join: join})).Close)
	guest := must(hearsay.Open(f.ctx, hearsay.Options{Fleet: run, Name: "guest", Join: true}))
	t.Cleanup(guest.Abandon)
	f.equal(string(must(guest.Request(f.ctx, w0.ID(), []byte("hi"))).Payload), "hi")
	newest := must(guest.Members())[4]
	f.equal([]string{newest.Name, newest.MachineName, newest.Zone}, []string{"guest", "m2", "east"})
	var bound uint64
	for _, metric := range must(guest.Status()).Metrics {
		if metric.Name == "memory_bound_bytes" {
			bound = metric.Value
		}
	}
	f.equal(bound, uint64(300<<20))
}

func TestObstaclesNameTheMachineThatIsMissing(t *testing.T) {
	f := newFleet(t)
	w0 := f.open("w0")
	check(w0.WaitForCopies(f.ctx, must(w0.Publish([]byte("saved")))))
	f.equal(must(w0.Fetch(f.ctx, w0.ID())).Obstacle, hearsay.StateObstacleNone)
	f.agents[1].Close()
	must(w0.Publish([]byte("held up")))
	var saving []hearsay.SavingTrouble
	f.eventually(func() bool {
		saving = must(w0.Health()).Saving
		return len(saving) > 0
	})
	f.equal([]any{saving[0].Worker, saving[0].Awaited}, []any{w0.ID(), []hearsay.MachineID{1}})
	f.equal(saving[0].Obstacle == hearsay.StateObstacleNone, false)
}
