package tessera;

import com.google.common.base.Ascii;
import com.google.common.net.HostAndPort;
import io.grpc.ManagedChannel;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.nio.NioEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * Prepares each connection anew: it looks the name up, and reads the certificates.
 *
 * @param certificates null without TLS
 */
record Dialer(EventLoop loop, Resolver resolver, Certificates certificates) {
  /** Finds a host's IP addresses. */
  interface Resolver {
    InetAddress[] lookUp(String host) throws IOException;
  }

  /** Holds the largest batch of answers, so that flow control never adds a round trip to a scan. */
  private static final int WINDOW_BYTES = 8 << 20;

  private static final long CACHED_FOR = 30 * Pace.SECOND;
  private static final int MAP_BYTES_MAX = 64 << 20;
  private static final Executor BLOCKING =
      Executors.newCachedThreadPool(new DefaultThreadFactory("tessera-dialer", true));

  /**
   * The JVM keeps a name's addresses for 30 s, and only the application can change that. But it
   * tells spellings apart, which DNS does not, so they take turns, and each has left the cache when
   * its turn comes again.
   */
  static InetAddress[] lookUpAnew(String host) throws IOException {
    if (host.contains(":")) {
      return InetAddress.getAllByName(host);
    }
    char[] spelling = host.toCharArray();
    long spellings = 1L << Math.min(6, host.chars().filter(Character::isLetter).count());
    long turn = CACHED_FOR / Math.max(1, spellings - 1);
    long bits = Math.floorMod(System.nanoTime() / turn, spellings);
    for (int at = 0; at < spelling.length; at++) {
      if (Character.isLetter(spelling[at])) {
        spelling[at] =
            bits % 2 == 0 ? Ascii.toLowerCase(spelling[at]) : Ascii.toUpperCase(spelling[at]);
        bits /= 2;
      }
    }
    try {
      return InetAddress.getAllByName(new String(spelling));
    } catch (UnknownHostException e) {
      // Some C libraries want a name exactly as the hosts file has it.
      return InetAddress.getAllByName(host);
    }
  }

  /**
   * Starts the event loop, which the caller must shut down. A server must have one of the roles.
   */
  static Dialer start(Options options, Resolver resolver, String... roles) {
    Certificates certificates =
        options.certs == null ? null : new Certificates(options.certs, roles);
    EventLoop loop = new NioEventLoopGroup(1, new DefaultThreadFactory("tessera", true)).next();
    return new Dialer(loop, resolver, certificates);
  }

  /** Gives a way to open a channel to each of the host's IP addresses. */
  CompletableFuture<List<Supplier<ManagedChannel>>> lookUp(String address) {
    return CompletableFuture.supplyAsync(
        () -> channelsTo(HostAndPort.fromString(address)), BLOCKING);
  }

  private List<Supplier<ManagedChannel>> channelsTo(HostAndPort address) {
    SslContext tls = certificates == null ? null : certificates.current();
    try {
      return Arrays.stream(resolver.lookUp(address.getHost()))
          .map(ip -> channelTo(ip, address, tls))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Supplier<ManagedChannel> channelTo(InetAddress ip, HostAndPort address, SslContext tls) {
    NettyChannelBuilder channel =
        NettyChannelBuilder.forAddress(new InetSocketAddress(nameless(ip), address.getPort()))
            .overrideAuthority(Addresses.certified(address))
            .channelType(NioSocketChannel.class, InetSocketAddress.class)
            .eventLoopGroup(loop)
            .executor(loop)
            .disableRetry()
            .flowControlWindow(WINDOW_BYTES)
            .maxInboundMessageSize(MAP_BYTES_MAX);
    return tls == null
        ? channel.usePlaintext()::build
        : () -> Recheck.build(channel.sslContext(tls), certificates, BLOCKING);
  }

  /** The name would go into a URI in gRPC, and that allows no underscore. */
  private static InetAddress nameless(InetAddress ip) {
    try {
      return InetAddress.getByName(ip.getHostAddress());
    } catch (UnknownHostException e) {
      throw new UncheckedIOException(e);
    }
  }
}
