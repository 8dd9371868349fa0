package hearsay_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"sort"
	"strings"
	"testing"
	"time"

	"hearsay"
)

func linesOf(path string, value reflect.Value) (lines []string) {
	switch known := value.Interface().(type) {
	case time.Duration:
		if known == hearsay.UnknownAge {
			return []string{path + " unknown"}
		}
	case []byte:
		return []string{fmt.Sprintf("%s %x", path, known)}
	}
	switch value.Kind() {
	case reflect.Struct:
		for i := 0; i < value.NumField(); i++ {
			field := value.Type().Field(i)
			if field.Anonymous {
				field.Name = "answer"
			}
			lines = append(lines, linesOf(path+"."+strings.ToLower(field.Name), value.Field(i))...)
		}
	case reflect.Slice:
		for i := 0; i < value.Len(); i++ {
			lines = append(lines, linesOf(fmt.Sprint(path, ".", i), value.Index(i))...)
		}
	case reflect.Pointer:
		if !value.IsNil() {
			return linesOf(path, value.Elem())
		}
	default:
		return []string{strings.TrimSpace(fmt.Sprint(path, " ", value.Interface()))}
	}
	return lines
}

// Every field of every query's answer comes through as the C++ class gave it, and as in Python.
func TestEveryFieldOfEveryAnswer(t *testing.T) {
	canned := filepath.Join(os.Getenv("HEARSAY_PROGRAM"), "../../lib/libcanned_answers.so")
	if os.Getenv("LD_PRELOAD") != canned {
		alone := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		alone.Env = append(os.Environ(), "LD_PRELOAD="+canned)
		if said, err := alone.CombinedOutput(); err != nil {
			t.Fatal(err, string(said))
		}
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	observer := must(hearsay.Observe(ctx, hearsay.ObserverOptions{Fleet: "none"}))
	var lines []string
	for name, answer := range map[string]any{
		"coverage":      must(observer.Coverage()),
		"fetch":         must(observer.Fetch(ctx, 0)),
		"find":          must(observer.Find("w")),
		"freshest":      must(observer.Freshest(0, hearsay.FreshestOptions{})),
		"freshestall":   must(observer.FreshestAll(hearsay.FreshestOptions{})),
		"freshestexact": must(observer.FreshestExact(ctx, 0, hearsay.FreshestOptions{})),
		"group":         must(observer.Group("g")),
		"health":        must(observer.Health()),
		"knownby":       must(observer.KnownBy([]hearsay.WorkerID{0}, 0)),
		"knows":         must(observer.Knows(0)),
		"knowsthat":     must(observer.KnowsThat(0, 0)),
		"members":       must(observer.Members()),
		"owners":        must(observer.Owners("g", []byte("key"), 1)),
		"presence":      must(observer.Presence(0)),
		"silent":        must(observer.Silent(time.Second, hearsay.SilenceLife)),
		"status":        must(observer.Status()),
		"watch":         must(must(observer.Watch()).Next(ctx)),
	} {
		lines = append(lines, linesOf(name, reflect.ValueOf(answer))...)
	}
	sort.Strings(lines)
	got, want := strings.Join(lines, "\n")+"\n", string(must(os.ReadFile("../tests/c/canned_answers.txt")))
	if got != want {
		t.Fatalf("the answers differ from canned_answers.txt:\n%s", got)
	}
}
