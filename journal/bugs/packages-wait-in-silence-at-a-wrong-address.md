# At a wrong address, the packages' `lock` and `consume` waited for ever in silence

**Fixed.** A client that no node has served for 5 s warns once, with its addresses and the last reason.

**How it showed.** A review of the clients found it.

**Cause.** Those calls wait through any outage from their first try, and a wrong address looks like one.

**Cost.** A warning in each longer outage.

**Test.** `TestPackages/others/*/new_cluster`.
