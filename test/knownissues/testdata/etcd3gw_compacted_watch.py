"""Fails unless an etcd3gw watch from a compacted revision ends or raises. Usage: etcd3gw_compacted_watch.py HOST PORT"""
import sys
import threading

import etcd3gw

events, cancel_watch = etcd3gw.client(sys.argv[1], int(sys.argv[2])).watch("key", start_revision=1)
reader = threading.Thread(target=next, args=(events, None), daemon=True)
reader.start()
reader.join(timeout=3)
is_blocked = reader.is_alive()
cancel_watch()
if is_blocked:
    sys.exit("the iterator of the canceled watch still blocks after 3 s, expected its end or an exception")
