// Command lockworker takes one lock in a loop, and records each critical section.
// It builds with every release since 0.4.
//
// Usage: lockworker ENDPOINTS LOCK TTL_SECONDS SECTION_LOG WORKER_NAME. See lockJournal in test/upgrade.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"quorate/client"
)

func main() {
	endpoints, lockName, logPath, workerName := os.Args[1], os.Args[2], os.Args[4], os.Args[5]
	ttl, err := time.ParseDuration(os.Args[3] + "s")
	requireNoError(err)
	sections, err := os.OpenFile(logPath, os.O_WRONLY|os.O_APPEND, 0)
	requireNoError(err)
	locks, err := client.New(client.Config{
		Endpoints: []string{endpoints}, TTL: ttl, Owner: workerName,
		Username: os.Getenv("QUORATE_USER"), Password: os.Getenv("QUORATE_PASSWORD"),
		CAFile: os.Getenv("QUORATE_CACERT"), CertFile: os.Getenv("QUORATE_CERT"), KeyFile: os.Getenv("QUORATE_KEY"),
	})
	requireNoError(err)
	for ; ; time.Sleep(50 * time.Millisecond) {
		lock, err := locks.Lock(context.Background(), lockName)
		if err != nil {
			log.Print("lock: ", err)
			continue
		}
		_, err = fmt.Fprintln(sections, "enter", workerName, lock.Token)
		requireNoError(err)
		time.Sleep(10 * time.Millisecond)
		for isPresent(logPath + "." + workerName) {
			requireNoError(os.WriteFile(logPath+"."+workerName+".seen", nil, 0o600))
			time.Sleep(20 * time.Millisecond)
		}
		_, err = fmt.Fprintln(sections, "exit", workerName, lock.Token)
		requireNoError(err)
		if err := lock.Unlock(); err != nil {
			log.Print("unlock: ", err)
		}
	}
}

func isPresent(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
