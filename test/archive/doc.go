// Package archive tests the archiver, restores from an archive, the standby and the history of locks on real processes.
package archive
