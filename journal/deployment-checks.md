# Checks of the unit, the container and arm64

These checks were made once, before `237f258`, and no test repeats them. The unit and the container ran in an emulated Debian 12 amd64 machine, as one member of three,
with TLS and the commands of [the manual](../docs/deployment.md).

| Item | Checked | Not checked |
|---|---|---|
| Unit, systemd 252 | `systemd-analyze verify`; reads and writes; the user, limits and thread priorities; a restart after SIGKILL with its witness; a stop that hands the leadership over; no restart after a removal | A start at boot |
| Image | Built with buildah 1.28. A local Debian 12 image with Go 1.26.8 and a filled module cache replaced `golang:1.26` | `docker build`, the published base image, the download of modules, and an arm64 image |
| Container, Docker 20.10 | Catch-up from an empty volume; reads and writes; the user and thread priorities; a restart after SIGKILL with its witness; exit code 0 after `docker stop` | Bridge networking |
| arm64, under qemu-user 7.2 | The unit tests of `auth`, `datadir`, `eventloop`, `fsm`, `lease`, `memory`, `mvcc`, `peer`, `raft`, `rpc`, `snapshot`, `vfs`, `wal`, `watch` and `wire`. 20 s of `fleet --scale 0.005` through a proxy on three replicas, and again with one of them on amd64: no violation and no differing state hash | arm64 hardware. Emulation on amd64 does not reproduce its weaker memory ordering. The fault suite and the end-to-end tests |
