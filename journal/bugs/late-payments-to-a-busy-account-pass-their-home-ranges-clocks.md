# Late payments to a busy account passed their home range's clocks

Status: fixed.

**Who found it.** An independent, model-run test of the core.

**How it showed.** Quiet payments to a busy merchant committed a second after their deadline. Their home keys' replicas had right clocks, and two of the merchant's were slow.

**Cause.** Replicas checked the deadlines in their shares, and a star gave those to the hub alone.

**Fix.** [The coordinator's check](replicas-that-lose-power-follow-a-slow-clocks-vote.md) asks the home key's replicas before a request joins any attempt, so how shares are cut no longer matters. That entry has the cost.

**Test.** The script of this name in `testing/reproductions/clocks`.
