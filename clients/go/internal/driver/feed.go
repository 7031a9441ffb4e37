package main

import (
	"bufio"
	"context"
	"fmt"
	"iter"
	"os"
	"strconv"
	"time"

	tessera "tessera.example/tessera.git/clients/go"
)

func follow(addresses string, timeout time.Duration, words []string) {
	number := func(at int) int64 {
		parsed, _ := strconv.ParseInt(words[at], 10, 64)
		return parsed
	}
	options := tessera.FeedOptions{
		Certs: words[0], After: words[1], Since: time.Unix(0, number(2)),
		Part: uint32(number(3)), Parts: uint32(number(4)), Prefixes: words[5:], Timeout: timeout,
	}
	feed := tessera.Follow(context.Background(), []string{addresses}, options)
	show(feed)
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		show(feed)
	}
}

func show(feed iter.Seq2[tessera.FeedBatch, error]) {
	for batch, err := range feed {
		if err != nil {
			fmt.Println(describe(tessera.Outcome{}, err))
			return
		}
		for _, it := range batch.Transactions {
			id := "-"
			if it.ID != (tessera.RequestID{}) {
				id = fmt.Sprintf("%x/%v", it.ID.HomeKey, it.ID.UUID)
			}
			line := fmt.Sprintf("%s %x %s %v", it.Cursor, it.Version, id, it.Verdict)
			for _, write := range it.Writes {
				if line += fmt.Sprintf(" %x", write.Key); !write.Deleted {
					line += fmt.Sprintf("=%x", write.Value)
				}
				if !write.Expires.IsZero() {
					line += fmt.Sprintf("@%d", write.Expires.UnixMilli())
				}
			}
			fmt.Println(line)
		}
		fmt.Println("resolved", batch.Resolved.UnixNano())
	}
}
