package tessera;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status.Code;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import tessera.v1.AdminGrpc;
import tessera.v1.GetOutcomeRequest;
import tessera.v1.GetOutcomeResponse;
import tessera.v1.RequestBatch;
import tessera.v1.ResponseBatch;
import tessera.v1.RoutingRequest;
import tessera.v1.RoutingResponse;
import tessera.v1.StoreGrpc;
import tessera.v1.TaggedRequest;
import tessera.v1.Verdict;

/** Three nodes with one range. Writes get the steps in turn, and the last from then on. */
final class Scripted implements StoreGrpc.AsyncService, AdminGrpc.AsyncService, ServerInterceptor {
  /** Answers one write, and returns whether the stream goes on answering. */
  interface Step {
    boolean take(StreamObserver<ResponseBatch> stream, long tag);
  }

  static final Step COMMITS = gives(Verdict.VERDICT_COMMITTED_VALUE);
  static final Step IGNORES = (stream, tag) -> true;
  static final Step FREEZES = (stream, tag) -> false;
  private static final Context.Key<String> NAMED = Context.key("cluster");

  final Server server;
  final List<String> addresses;
  final List<TaggedRequest> writes = Collections.synchronizedList(new ArrayList<>());
  volatile List<Step> steps = List.of(COMMITS);
  volatile Supplier<Verdict> outcome;

  Scripted() {
    InetSocketAddress any = new InetSocketAddress("127.0.0.1", 0);
    try {
      server =
          NettyServerBuilder.forAddress(any)
              .addListenAddress(any)
              .addListenAddress(any)
              .addService(StoreGrpc.bindService(this))
              .addService(AdminGrpc.bindService(this))
              .intercept(this)
              .build()
              .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    addresses =
        server.getListenSockets().stream()
            .map(it -> "127.0.0.1:" + ((InetSocketAddress) it).getPort())
            .toList();
  }

  static Step gives(int verdict) {
    return (stream, tag) -> {
      ResponseBatch.Builder batch = ResponseBatch.newBuilder();
      batch
          .addResponsesBuilder()
          .setTag(tag)
          .getResponseBuilder()
          .getOutcomeBuilder()
          .setVerdictValue(verdict);
      stream.onNext(batch.build());
      return true;
    };
  }

  static Step fails(Code code) {
    return fails(code.value());
  }

  static Step fails(int code) {
    return (stream, tag) -> {
      ResponseBatch.Builder batch = ResponseBatch.newBuilder();
      batch.addResponsesBuilder().setTag(tag).getFailureBuilder().setCode(code);
      stream.onNext(batch.build());
      return true;
    };
  }

  static Step endsStream(Code code, boolean isMarked) {
    return (stream, tag) -> {
      stream.onError(error(code, isMarked));
      return false;
    };
  }

  static RuntimeException error(Code code, boolean isMarked) {
    Metadata trailers = new Metadata();
    if (isMarked) {
      trailers.put(Failure.REFUSED, "1");
    }
    return code.toStatus().asRuntimeException(trailers);
  }

  @Override
  public <Q, A> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
    Context named = Context.current().withValue(NAMED, headers.get(Cluster.NAME));
    return Contexts.interceptCall(named, call, headers, next);
  }

  @Override
  public void routing(RoutingRequest request, StreamObserver<RoutingResponse> answer) {
    RoutingResponse.Builder told = RoutingResponse.newBuilder().setEpoch(1).setCluster(0xAB);
    told.addRangesBuilder().setId(1).addAllReplicas(List.of(0, 1, 2));
    addresses.forEach(it -> told.addNodesBuilder().setName(it).setClientAddress(it));
    answer.onNext(told.build());
    answer.onCompleted();
  }

  @Override
  public void getOutcome(GetOutcomeRequest request, StreamObserver<GetOutcomeResponse> answer) {
    try {
      GetOutcomeResponse.Builder told = GetOutcomeResponse.newBuilder();
      told.getOutcomeBuilder().setVerdict(outcome.get());
      answer.onNext(told.build());
      answer.onCompleted();
    } catch (RuntimeException e) {
      answer.onError(e);
    }
  }

  @Override
  public StreamObserver<RequestBatch> transactStream(StreamObserver<ResponseBatch> answers) {
    boolean isNamed = "00000000000000ab".equals(NAMED.get());
    return new StreamObserver<>() {
      private boolean goesOn = true;

      @Override
      public void onNext(RequestBatch batch) {
        for (TaggedRequest tagged : batch.getRequestsList()) {
          goesOn =
              goesOn
                  && (isNamed ? next(tagged) : fails(Code.INVALID_ARGUMENT))
                      .take(answers, tagged.getTag());
        }
      }

      @Override
      public void onError(Throwable error) {}

      @Override
      public void onCompleted() {}
    };
  }

  private synchronized Step next(TaggedRequest tagged) {
    if (!tagged.getRequest().hasId()) {
      return COMMITS;
    }
    writes.add(tagged);
    return steps.get(Math.min(writes.size(), steps.size()) - 1);
  }
}
