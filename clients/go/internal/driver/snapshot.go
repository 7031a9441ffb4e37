package main

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	tessera "tessera.example/tessera.git/clients/go"
)

var snapshots sync.Map

func useSnapshot(client *tessera.Client, verb, name, keys, second, third string) (string, error) {
	ctx := context.Background()
	if verb == "snapshot-open" {
		lifetime, _ := time.ParseDuration(second + "ms")
		prefixes := strings.Fields(strings.ReplaceAll(strings.TrimPrefix(keys, "-"), ",", " "))
		snapshot, err := client.Snapshot(ctx, tessera.SnapshotOptions{Prefixes: prefixes, Lifetime: lifetime})
		if err != nil {
			return "", err
		}
		snapshots.Store(name, snapshot)
		return fmt.Sprint("at ", snapshot.At.UnixNano()), nil
	}
	if verb == "snapshot-quit" {
		return "closed", client.Close()
	}
	known, _ := snapshots.Load(name)
	switch snapshot := known.(*tessera.Snapshot); verb {
	case "snapshot-get":
		entry, err := snapshot.Get(ctx, keys)
		if entry == nil {
			return "absent", err
		}
		return "value " + string(entry.Value), nil
	case "snapshot-close":
		return "closed", snapshot.Close()
	default:
		scan := tessera.Prefix(keys)
		limit, _ := strconv.Atoi(third)
		scan.Limit, scan.Reverse = max(limit, -limit), limit < 0
		count, sum, first, last := 0, 0, "", ""
		for entry, err := range snapshot.Scan(ctx, scan, strings.TrimPrefix(second, "-")) {
			value, unreadable := strconv.Atoi(string(entry.Value))
			if err = cmp.Or(err, unreadable); err != nil {
				return "", err
			}
			count, sum, first, last = count+1, sum+value, cmp.Or(first, entry.Key), entry.Key
		}
		return fmt.Sprintf("sum %d %d %s %s", count, sum, first, last), nil
	}
}
