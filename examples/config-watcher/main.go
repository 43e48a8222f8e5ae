// Config-watcher keeps a copy of the keys under a prefix and prints it after each change.
// It lists the keys, watches from the list's revision, and lists again if the watch is cut off.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func main() {
	endpoints := flag.String("endpoints", "127.0.0.1:2379", "comma-separated client addresses")
	prefix := flag.String("prefix", "config/", "prefix of the configuration keys")
	flag.Parse()
	client, err := clientv3.NewFromURLs(strings.Split(*endpoints, ","))
	if err != nil {
		log.Fatal(err)
	}
	for {
		// Both kinds of cut-off, compaction and resync, arrive as ErrCompacted.
		if err := listAndWatch(context.Background(), client, *prefix); !errors.Is(err, rpctypes.ErrCompacted) {
			log.Fatal(err)
		}
		fmt.Println("watch cut off, listing again")
	}
}

func listAndWatch(ctx context.Context, client *clientv3.Client, prefix string) error {
	list, err := client.Get(ctx, prefix, clientv3.WithPrefix())
	if err != nil {
		return err
	}
	configuration := map[string]string{}
	for _, keyValue := range list.Kvs {
		configuration[string(keyValue.Key)] = string(keyValue.Value)
	}
	fmt.Println(configuration)

	// The library resumes on another replica after a failure. Progress notices keep
	// the resume revision of an idle watch inside the history.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for response := range client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(list.Header.Revision+1), clientv3.WithProgressNotify()) {
		if err := response.Err(); err != nil {
			return err
		}
		// A response holds whole transactions, so the copy is consistent after each one.
		for _, event := range response.Events {
			if event.Type == clientv3.EventTypeDelete {
				delete(configuration, string(event.Kv.Key))
			} else {
				configuration[string(event.Kv.Key)] = string(event.Kv.Value)
			}
		}
		if len(response.Events) > 0 {
			fmt.Println(configuration)
		}
	}
	return errors.New("watch canceled by the server")
}
