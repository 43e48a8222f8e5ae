# Leases under overload
