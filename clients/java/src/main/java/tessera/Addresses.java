package tessera;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import java.util.List;

/** The spellings of an address that the command line takes. */
final class Addresses {
  private static final int CLIENT_PORT = 7401;

  /** None of them says anything: certificates alone turn TLS on. */
  private static final String SCHEME = "^(?i)((https?|grpcs?|tcp|tls|tessera)://|dns:///)";

  private static final String HOST_NAME = "(?!\\d+$)[\\w-]+(\\.[\\w-]+)*\\.?";

  private Addresses() {}

  /** Takes a list with commas, and returns each address as HOST:PORT. */
  static List<String> parse(String list) {
    List<String> addresses =
        Splitter.on(',')
            .trimResults()
            .omitEmptyStrings()
            .splitToStream(list)
            .map(Addresses::parseOne)
            .toList();
    checkArgument(!addresses.isEmpty(), "give the address of at least one node");
    return addresses;
  }

  /**
   * Has the host as a certificate does: without a last dot, or an IPv6 address's interface. After a
   * name with an underscore, gRPC would take the port for a part of it.
   */
  static String certified(HostAndPort address) {
    String host = address.getHost().replaceFirst("\\.$|%.*", "");
    return host.contains("_") ? host : HostAndPort.fromParts(host, address.getPort()).toString();
  }

  private static String parseOne(String given) {
    String text = given.replaceFirst(SCHEME, "").replaceFirst("/$", "");
    try {
      HostAndPort address = HostAndPort.fromString(text).withDefaultPort(CLIENT_PORT);
      checkArgument(!text.endsWith(":") || text.endsWith("::"));
      checkArgument(
          address.getHost().matches(HOST_NAME) || InetAddresses.isInetAddress(address.getHost()));
      return address.toString();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          '"' + given + "\" is not an address; write it as HOST:PORT, such as db1:7401", e);
    }
  }
}
