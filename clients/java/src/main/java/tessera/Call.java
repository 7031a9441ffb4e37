package tessera;

import static tessera.Pace.SECOND;

import io.grpc.Status.Code;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import tessera.Health.Standing;

/**
 * Sends one request to one node after another, until there is an answer or its time is up. Of the
 * reasons to send again, only the first is free:
 *
 * <ul>
 *   <li>Failover: the nodes that have the call are silent, and one that answers is at hand. This
 *       moves load without adding to it. So does the first retry after a node fails the call.
 *   <li>Hedge: the answer is late, though the node answers others.
 *   <li>Retry: the node was overloaded, or the call has failed before. It backs off first.
 * </ul>
 */
final class Call<A> implements Sending.Listener {
  /** An answer that is this late is asked of another node too, though the first answers others. */
  private static final long PATIENCE = SECOND;

  /** A rejected call waits this long for its other sendings, since until then it is in doubt. */
  private static final long LAST_REJECTIONS = SECOND;

  /** Completed on the event loop, so the application never gets this one. */
  final CompletableFuture<A> result = new CompletableFuture<>();

  private final Cluster cluster;
  private final Request<?, A> request;

  /** Those to ask, if the question is for the map. */
  private final List<Link> informants;

  private final List<Sending> open = new ArrayList<>(1);

  /** The links that have failed the call, with the latest last. */
  private final List<Link> failedAt = new ArrayList<>();

  private long deadline;
  private Future<?> timer;

  /** When to hedge or retry. */
  private long due;

  private boolean isFree = true;

  /** Some sending has ended in a way that leaves its fate unknown. */
  private boolean mayHaveRun;

  private int failures;
  private Reason whyLate = Reason.LATE;
  private Failure rejection;

  private Call(Cluster cluster, Request<?, A> request, List<Link> informants, long deadline) {
    this.cluster = cluster;
    this.informants = informants;
    this.request = request;
    this.deadline = deadline;
  }

  /** For any thread. */
  static <A> Call<A> start(Cluster cluster, Request<?, A> request, long timeout) {
    return start(cluster, request, List.of(), timeout);
  }

  /** For any thread. */
  static <A> Call<A> start(
      Cluster cluster, Request<?, A> request, List<Link> informants, long timeout) {
    Call<A> call = new Call<>(cluster, request, informants, Pace.now() + timeout);
    if (!cluster.tryExecute(call::begin)) {
      call.result.completeExceptionally(call.judge(Reason.CLOSED));
    }
    return call;
  }

  /** For the caller's thread. An interrupt ends the call as its deadline would, and stays set. */
  A await() {
    if (cluster.loop.inEventLoop()) {
      giveUp(new Reason("a callback on the client's own thread cannot wait for a call", true));
    }
    try {
      try {
        return result.get();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        cluster.tryExecute(() -> giveUp(Reason.INTERRUPTED));
        return result.join();
      }
    } catch (ExecutionException | CompletionException e) {
      throw (TesseraException) e.getCause().fillInStackTrace();
    }
  }

  @Override
  @SuppressWarnings("unchecked") // It is the answer to this call's own method.
  public void ended(Sending sending, Object answer, Failure failure) {
    open.remove(sending);
    if (failure == null) {
      cluster.pace.answered(Pace.now() - sending.began, sending.paidFrom);
      finish();
      result.complete((A) answer);
    } else {
      failed(sending, failure, Pace.now());
    }
  }

  @Override
  public void wentSilent() {
    step();
  }

  void giveUp(Reason reason) {
    finish();
    result.completeExceptionally(judge(reason));
  }

  private void begin() {
    if (result.isDone() || !cluster.enter(this)) {
      giveUp(Reason.CLOSED);
    }
    step();
  }

  private void step() {
    if (result.isDone()) {
      return;
    }
    long now = Pace.now();
    if (now >= deadline) {
      giveUp(whyLate);
    } else {
      stopTimer();
      timer = cluster.after(Math.min(sendIfDue(now), deadline - now), this::step);
    }
  }

  /** Says when to send again. If that is of no use, it brings the deadline forward. */
  private void failed(Sending sending, Failure failure, long now) {
    mayHaveRun |= sending.hasLeft && !failure.isHarmless();
    failures++;
    failedAt.remove(sending.link);
    failedAt.add(sending.link);
    String last = "; the last failure was at " + sending.link.address + ": " + failure.message();
    whyLate = new Reason(Reason.LATE.text() + last, false);
    if (failure.isRejection()) {
      rejection = failure;
      deadline = Math.min(deadline, now + LAST_REJECTIONS);
    }
    boolean isOverloaded = failure.code() == Code.RESOURCE_EXHAUSTED;
    // Sent again, it would stand at the end of a line that it has no time to get through.
    boolean isHopeless = isOverloaded && deadline - now < now - sending.began;
    if (failure.code() == Code.FAILED_PRECONDITION) {
      giveUp(Reason.STALE);
    } else if (isDisproved() || open.isEmpty() && (rejection != null || isHopeless)) {
      giveUp(whyLate);
    } else {
      isFree = failures == 1 && open.isEmpty() && !isOverloaded;
      due = isFree ? now : now + Pace.backoff(failures);
      step();
    }
  }

  /** Returns how long to wait for news before it is called again. */
  private long sendIfDue(long now) {
    if (rejection != null) {
      return LAST_REJECTIONS;
    }
    boolean isStranded =
        !open.isEmpty() && open.stream().noneMatch(it -> it.link.standing().isInReach());
    if (!isStranded && now < due) {
      return due - now;
    }
    Pace pace = cluster.pace;
    long rest =
        open.isEmpty() ? Pace.backoff(failures + 3) : pace.slow / 3 + (now - open.get(0).began) / 8;
    Link link = choose();
    if (link == null || open.stream().anyMatch(Sending::isInTransit)) {
      return rest;
    }
    Sending sending = new Sending(request, this, link, now, deadline);
    if (!isFree && !(isStranded && failures <= 1 && link.standing().isInReach())) {
      if (now < due) {
        return Math.min(rest, due - now);
      }
      // Only one call asks for the map at a time, and the others may depend on it.
      if (!request.asksForMap()) {
        sending.paidFrom = open.isEmpty() ? pace.retries : pace.hedges;
        if (!sending.paidFrom.spend(now)) {
          return rest;
        }
      }
    }
    due = now + (Math.max(PATIENCE, pace.slow) << Math.min(open.size(), 3));
    isFree = false;
    open.add(sending);
    link.send(sending);
    return link.standing().isInReach() ? due - now : rest;
  }

  /**
   * Returns the best replica that does not have the call. If none is in reach, the range may have
   * moved, or there may be a balancer in between, and any node can coordinate.
   */
  private Link choose() {
    Routing routing = cluster.routing();
    if (open.isEmpty() && failedAt.isEmpty() && cluster.usesPairs()) {
      Link link = routing.coordinatorOfPair(request.written());
      if (link != null && link.standing() == Standing.TRUSTED) {
        return link;
      }
    }
    List<List<Link>> tiers =
        request.asksForMap()
            ? List.of(informants)
            : List.of(routing.replicasOf(request.home()), routing.seeds, routing.someNodes);
    Link best = null;
    for (List<Link> tier : tiers) {
      boolean isAnyInReach = false;
      for (Link link : tier) {
        isAnyInReach |= link.standing().isInReach();
        if (link.standing() != Standing.TRUSTED && !request.asksForMap()) {
          link.want(request.home());
        }
        boolean hasCall = !open.isEmpty() && open.stream().anyMatch(it -> it.link == link);
        if (!hasCall && (best == null || prefers(link, best))) {
          best = link;
        }
      }
      if (isAnyInReach) {
        break;
      }
    }
    return best;
  }

  private boolean prefers(Link one, Link other) {
    int byStanding = one.standing().compareTo(other.standing());
    int byFailure = failedAt.indexOf(one) - failedAt.indexOf(other);
    // A call for the map brings no probes, which would correct the standings.
    boolean goesByFailure = byStanding == 0 || request.asksForMap() && byFailure != 0;
    return (goesByFailure ? byFailure : byStanding) < 0;
  }

  private void stopTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  private void finish() {
    stopTimer();
    cluster.leave(this);
    for (Sending sending : open) {
      sending.link.withdraw(sending);
      mayHaveRun |= sending.hasLeft;
    }
    open.clear();
  }

  /** The rejection shows that no call has run the request, or ever will. */
  private boolean isDisproved() {
    // A node that knows all steps finds the faults that an earlier call's node would have.
    return rejection != null
        && (rejection.code() == Code.ALREADY_EXISTS
            || rejection.code() == Code.INVALID_ARGUMENT && !mayHaveRun && open.isEmpty());
  }

  /** A refusal speaks only for its own sending, and another may have run. */
  private TesseraException judge(Reason reason) {
    RequestId inDoubt = request.isInDoubt() || mayHaveRun ? request.id() : null;
    if (rejection == null) {
      return reason.toException(inDoubt);
    } else if (inDoubt == null || isDisproved()) {
      return new RejectedException(rejection.code(), rejection.message());
    }
    return new UnknownOutcomeException(inDoubt, new Reason(rejection.message(), true));
  }
}
