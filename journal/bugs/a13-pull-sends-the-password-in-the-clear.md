# a13: `image pull` sent the password in the clear

**How it showed.** With no `--insecure`, a server with no certificate at a private address was sent the user's password.

**Found by** a reading of what the documents and the journal admitted at a93e484.

**Cause.** The library falls back to plain HTTP for such addresses.

**Fix.** Every request goes through a transport that refuses plain HTTP to all but this machine, and so also after a redirect and for a token. The error names `--insecure`.

**Test.** `TestPlainHTTPGoesOnlyToThisMachine`.

**Cost.** A registry with no TLS at a private address needs the flag.
