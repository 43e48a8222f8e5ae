// Config-watcher prints the keys under a prefix after each change, also across failovers and compactions.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"

	"quorate/client"
)

func main() {
	endpoints := flag.String("endpoints", "127.0.0.1:2379", "comma-separated client addresses")
	prefix := flag.String("prefix", "config/", "prefix of the configuration keys")
	flag.Parse()
	store, err := client.New(client.Config{Endpoints: []string{*endpoints}})
	if err != nil {
		log.Fatal(err)
	}
	configuration, err := store.NewCache(context.Background(), *prefix)
	if err != nil {
		log.Fatal(err)
	}
	for {
		snapshot := configuration.GetSnapshot()
		fmt.Println(snapshot.Values)
		<-snapshot.Changed
	}
}
