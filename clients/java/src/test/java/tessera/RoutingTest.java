package tessera;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.v1.RoutingResponse;

class RoutingTest {
  /** The Rust and Go clients have the same cases. */
  @ParameterizedTest
  @CsvSource({"32,0001,0003x,1", "32,0002,0001,2", "32,0001,0001x,-1", "33,0001,0002,-1"})
  void pairOfRangesHasTheCoordinatorOfOne(int ranges, String payer, String payee, int node) {
    var told = RoutingResponse.newBuilder().setRanked(true);
    for (int number = 0; number < ranges; number++) {
      told.addNodesBuilder().setClientAddress("n" + number);
      var start = ByteString.copyFromUtf8("%04d".formatted(number));
      told.addRangesBuilder().setStart(start).addReplicas(number);
    }
    var routing = new Routing(told.build(), "", List.of(), name -> new Link(null, name.address()));
    var request = new Transaction().get("9").add(payer, -1).add(payee, 1).seal();
    assertEquals(node, routing.nodes.indexOf(routing.coordinatorOfPair(request.written())));
  }

  @ParameterizedTest
  @CsvSource({"'',1", "eu,1", "eu/a,1", "us,-1"})
  void pairTakesNoCallOutOfTheClientsRegionOrZone(String region, int node) {
    var told = RoutingResponse.newBuilder().setRanked(true);
    told.addNodesBuilder().setClientAddress("n0").setRegion("us").setZone("us/a");
    told.addNodesBuilder().setClientAddress("n1").setRegion("eu").setZone("eu/a");
    told.addRangesBuilder().addReplicas(0);
    told.addRangesBuilder().setStart(ByteString.copyFromUtf8("1")).addReplicas(1);
    var routing = new Routing(told.build(), region, List.of(), it -> new Link(null, it.address()));
    var request = new Transaction().add("0", -1).add("1", 1).seal();
    assertEquals(node, routing.nodes.indexOf(routing.coordinatorOfPair(request.written())));
  }
}
