"""Tests python-etcd3, a gRPC client. Usage: etcd3_test.py HOST PORT"""
import sys
import unittest

import etcd3

client = etcd3.client(sys.argv[1], int(sys.argv[2]), timeout=30)


class Etcd3Test(unittest.TestCase):
    def test_keys_and_transactions(self):
        self.assertTrue(client.put_if_not_exists("grpc/config/a", "1"))
        self.assertFalse(client.put_if_not_exists("grpc/config/a", "2"))
        self.assertTrue(client.replace("grpc/config/a", "1", "3"))
        client.put("grpc/config/b", "4")
        values = [value for value, _ in client.get_prefix("grpc/config/", sort_order="descend")]
        self.assertEqual(values, [b"4", b"3"])
        self.assertEqual(client.delete_prefix("grpc/config/").deleted, 2)

    def test_watch_sees_lease_expiry(self):
        events, cancel_watch = client.watch_prefix("grpc/workers/")
        lease = client.lease(3)
        client.put("grpc/workers/1", "idle", lease)
        self.assertEqual(lease.refresh()[0].TTL, 3)
        self.assertEqual(list(lease.keys), [b"grpc/workers/1"])
        self.assertEqual(next(events).value, b"idle")
        self.assertIsInstance(next(events), etcd3.events.DeleteEvent)
        cancel_watch()

    def test_watch_reports_compaction(self):
        first_revision = client.put("grpc/compacted", "1").header.revision
        client.compact(client.put("grpc/compacted", "2").header.revision)
        with self.assertRaises(etcd3.exceptions.RevisionCompactedError):
            next(client.watch("grpc/compacted", start_revision=first_revision)[0])

    def test_lock(self):
        with client.lock("grpc-job") as lock:
            self.assertTrue(lock.is_acquired())
            self.assertFalse(client.put_if_not_exists(lock.key, "other"))
        self.assertFalse(lock.is_acquired())

    def test_status(self):
        self.assertIn(client.status().leader.name, [member.name for member in client.members])


unittest.main(argv=sys.argv[:1])
