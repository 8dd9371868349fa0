// The same as lines.cpp, in Go.
package main

import (
	"bufio"
	"context"
	"errors"
	"log"
	"os"

	"hearsay"
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	ctx := context.Background()
	w, err := hearsay.Open(ctx, hearsay.Options{Fleet: os.Args[2], Name: "w0"})
	check(err)
	own, err := w.OpenLog(ctx)
	check(err)
	if os.Args[1] == "append" {
		lines := bufio.NewScanner(os.Stdin)
		lines.Buffer(make([]byte, 64<<10), hearsay.MostRecordBytes+1)
		for lines.Scan() {
			check(own.Append(ctx, lines.Bytes()))
		}
		version, err := own.Commit()
		check(err)
		check(w.WaitForCopies(ctx, version))
	} else {
		out := bufio.NewWriter(os.Stdout)
		for record, err := own.Next(ctx); !errors.Is(err, hearsay.ErrEmpty); record, err = own.Next(ctx) {
			check(err)
			out.Write(record)
			out.WriteByte('\n')
		}
		check(out.Flush())
	}
	own.Close()
	check(w.Close(ctx))
}
