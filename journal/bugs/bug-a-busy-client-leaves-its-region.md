# A busy client leaves its region

Status: fixed.

**Who found it.** An independent, model-run test of the clients, before the rule was released.

**How it showed.** With four regions and sixteen calls open, half of a Go client's payments to ranges without a local replica went to another region's node.

**Cause.** [One coordinator for a pair of ranges](../decisions/one-coordinator-for-a-pair.md) was chosen by the ranges' places alone, in Rust, Go and Java. With three regions
every range has a replica in each, which hid it.

**Fix.** A client that has a region or a zone uses a pair's coordinator only if that is there.

**Cost.** Those pairs' transfers share fewer attempts.

**Tests.** `a_pair_takes_no_call_out_of_the_clients_region_or_zone`, in each of the three clients.
