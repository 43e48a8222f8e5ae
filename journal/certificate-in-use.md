# `status` called a certificate healthy until it expired

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** An operator renewed the `.crt` files without their keys. `status` and the metric showed 730 days, and 20 s later no client could connect.
Appending a successor to the CA file likewise hid the expiry of the CA that had signed every certificate.

**Cause.** The report parsed the files on its own, although a replica keeps its previous credentials if the new ones are invalid. Of a bundle it took the CA that expires last.

**Fix.** The report comes from the store that serves the handshakes. A failed reload makes the verdict `degraded`, because the next start would fail. The CA that counts is the one that signed the replica's own chain.

**Cost.** The verdict is `degraded` between the replacement of a certificate and that of its key. A CA that signs only clients' certificates is still not seen beside a later one.

**Tests.** e2e: `TestStatusDescribesCertificateInUse`, `TestStatusDescribesCAThatSignedCertificate`.
