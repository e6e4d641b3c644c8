# B125: scrapes that hung up early put the metrics port out of service

**How it showed.** After 45 scrapes that reset their connections, the port refused all for 28 s. If the log was not being read, twelve
stopped it for good.

**Cause.** Prometheus's adapter printed the failure to standard error and swallowed it. So the JDK's server went on counting the connection
among B30's 32.

**Fix.** The node sets up the JDK's server itself, with the same pages, and lets the failure reach it. It costs nothing.

**Test.** `MetricsServerTest`, which stopped at the 34th scrape. In both first cases the next scrape is now answered.

**Found by.** A tester, who was trying to break B30's fix.
