# Small bugs of the clients

**Found by** testers (models) that wrote none of the code. No fix has a cost beyond the one stated.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A client with a certificate and a password never logged in after `auth enable` | It kept the empty token, and `permission denied` is no token error | Without a token, that error causes a login | `TestLibraryLogsInBesideCertificateWhenAuthIsEnabled`, and its Python twin |
| `--user NAME:PASSWORD` failed if `QUORATE_PASSWORD` was set | The variable counted as `--password` | The command line takes precedence | `TestPasswordInUserFlagOverridesVariable` |
| `elect --json` replaced bytes that are not UTF-8 | It had an encoding of its own | `key_base64` and `value_base64` | `TestElectPrintsBinaryValueInBase64` |
| `list_keys` took four times `request_timeout` | The timeout applied to each page | One deadline, also for `open_cache`. A large prefix may need a larger timeout | `test_request_timeout_bounds_all_pages` |
