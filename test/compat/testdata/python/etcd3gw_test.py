"""Tests etcd3gw, a client of the JSON gateway. Usage: etcd3gw_test.py HOST PORT"""
import sys
import unittest

import etcd3gw

client = etcd3gw.client(sys.argv[1], int(sys.argv[2]), timeout=30)


class Etcd3GatewayTest(unittest.TestCase):
    def test_keys_and_transactions(self):
        self.assertTrue(client.create("json/config/a", "1"))
        self.assertFalse(client.create("json/config/a", "2"))
        self.assertTrue(client.replace("json/config/a", "1", "3"))
        client.put("json/config/b", "4")
        self.assertEqual([value for value, _ in client.get_prefix("json/config/")], [b"3", b"4"])
        self.assertTrue(client.delete_prefix("json/config/"))
        self.assertEqual(client.get("json/config/a"), [])

    def test_lease(self):
        lease = client.lease(30)
        client.put("json/workers/1", "idle", lease)
        self.assertEqual(lease.refresh(), 30)
        self.assertGreater(lease.ttl(), 0)
        self.assertEqual(lease.keys(), [b"json/workers/1"])
        lease.revoke()
        self.assertEqual(client.get("json/workers/1"), [])

    def test_watch_delivers_small_and_large_values(self):
        events, cancel_watch = client.watch_prefix("json/watched/")
        try:
            for value in ["small", "x" * 100_000, "last"]:
                client.put("json/watched/a", value)
                self.assertEqual(next(events)["kv"]["value"], value.encode())
        finally:
            cancel_watch()

    def test_lock(self):
        with client.lock("json-job") as lock:
            self.assertTrue(lock.is_acquired())
            self.assertFalse(client.lock("json-job").acquire())
        self.assertFalse(lock.is_acquired())

    def test_status(self):
        self.assertIn(client.status()["leader"], [member["ID"] for member in client.members()])


unittest.main(argv=sys.argv[:1])
