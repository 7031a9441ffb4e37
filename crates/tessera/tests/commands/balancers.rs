//! Commands that can reach only a load balancer, and the health service that such a balancer asks.
#![cfg(target_os = "linux")]

use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::{io, thread};

use rustix::process::Signal;
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;

use crate::harness::{Dev, Process, eventually, preload};

/// Gives each connection to the next node, whether or not that is up.
struct Balancer<'a> {
    dev: &'a Dev,
    port: String,
    library: String,
    sockets: Arc<Mutex<Vec<TcpStream>>>,
}

impl<'a> Balancer<'a> {
    fn before(dev: &'a Dev) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let port = listener.local_addr().unwrap().port().to_string();
        let nodes = Vec::from_iter(dev.nodes().iter().map(|node| node["addr"].as_str().unwrap().to_owned()));
        let sockets = Arc::<Mutex<Vec<_>>>::default();
        let open = sockets.clone();
        thread::spawn(move || {
            for (outer, node) in listener.incoming().flatten().zip(nodes.iter().cycle()) {
                let Ok(inner) = TcpStream::connect(node) else { continue };
                for ends in [[&outer, &inner], [&inner, &outer]] {
                    let [mut from, mut to] = ends.map(|end| end.try_clone().unwrap());
                    to.set_nodelay(true).unwrap();
                    thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
                }
                open.lock().unwrap().push(outer);
            }
        });
        Self { dev, port, library: preload("only_port", dev.folder()), sockets }
    }

    fn spawn(&self, line: &str) -> Process {
        let line =
            format!("{line} --addr 127.0.0.1:{} --certs {}", self.port, self.dev.certs("admin").display());
        Process::start_with(line.split(' '), &[("LD_PRELOAD", &self.library), ("ONLY_PORT", &self.port)])
    }

    #[track_caller]
    fn run(&self, line: &str) -> String {
        self.spawn(line).wait().succeeds()
    }

    #[track_caller]
    fn wait_for_status(&self, words: &str) -> String {
        eventually(words, || Some(self.run("status")).filter(|status| status.contains(words)))
    }
}

#[test]
fn every_command_works_through_a_balancer() {
    let dev = Dev::start("--nodes 4 --ranges 2 --tls");
    let balancer = Balancer::before(&dev);
    balancer.run("put key 1");
    assert!(!balancer.wait_for_status("4 of 4 nodes serving").contains("MAJORITY"));
    balancer.run("explain");
    eventually("all give their traces", || {
        balancer.run("trace --json").contains(r#""silent":[]"#).then_some(())
    });
    balancer.run("check");
    let range = dev.ranges().remove(0);
    let (holders, others) = dev.placement(&range);
    balancer.run(&format!("range move {} --from {} --to {}", range["id"], holders[0], others[0]));
    for line in ["range split middle", "node drain n1", "node remove n1"] {
        balancer.run(line);
    }
    let logs = ["n2", "n3", "n4"].map(|name| dev.log(name)).concat();
    assert!(logs.lines().any(|line| line.contains("admin (admin)") && line.contains("node remove n1")));

    // The balancer still leads to the node that has ended, and to this one.
    dev.signal("n2", Signal::STOP);
    let answers = [(); 4].map(|()| (balancer.spawn("get key").wait(), balancer.spawn("status").wait()));
    dev.signal("n2", Signal::KILL);
    for (value, status) in answers {
        assert_eq!(value.succeeds(), "1");
        status.succeeds();
    }
    balancer.wait_for_status("2 of 3 nodes serving");
}

#[test]
fn a_benchmark_outlasts_the_loss_of_its_connections_and_measures_the_nodes() {
    let dev = Dev::start("--nodes 3 --ranges 2 --tls");
    let balancer = Balancer::before(&dev);
    let mut bench = balancer.spawn("bench transfer --accounts 100 --rate 50 --seconds 4 --timeout 60 --json");
    eventually("it commits", || bench.stderr().contains("commits/s").then_some(()));
    balancer.sockets.lock().unwrap().drain(..).for_each(|socket| _ = socket.shutdown(Shutdown::Both));
    let report: serde_json::Value = serde_json::from_str(&bench.wait().succeeds()).unwrap();
    assert_eq!(report["errors"], 0, "{report}");
    assert!(report["server_cpu_us_per_transfer"].as_f64().unwrap() > 0.0, "{report}");
}

#[tokio::test]
async fn a_tunnel_leads_only_to_members_and_is_not_for_applications() {
    use tessera_api::pb::{TunnelRequest, gateway_client::GatewayClient};
    let dev = Dev::start("--nodes 3 --ranges 1 --tls");
    dev.certify("read-write wallet --prefix acct/");
    let bystander = TcpListener::bind("127.0.0.1:0").unwrap();
    for (holder, client_address, code) in [
        ("admin", bystander.local_addr().unwrap().to_string(), tonic::Code::NotFound),
        ("wallet", dev.text("n2", "addr"), tonic::Code::PermissionDenied),
    ] {
        let tls = tessera_client::Tls::load(dev.certs(holder)).unwrap();
        let mut gateway = GatewayClient::new(tessera_client::channel(&dev.address(), Some(&tls)).unwrap());
        let first = futures_util::stream::iter([TunnelRequest { client_address, ..Default::default() }]);
        assert_eq!(gateway.tunnel(first).await.unwrap_err().code(), code);
    }
}

#[tokio::test]
async fn the_standard_health_service_says_when_a_node_stops_serving() {
    let dev = Dev::start("--nodes 3 --ranges 1");
    let mut health = HealthClient::new(tessera_client::channel(&dev.address(), None).unwrap());
    let about = |service: &str| HealthCheckRequest { service: service.into() };
    let mut news = health.watch(about("")).await.unwrap().into_inner();
    while news.message().await.unwrap().unwrap().status() != ServingStatus::Serving {}
    let answer = health.check(about("tessera.v1.Store")).await.unwrap();
    assert_eq!(answer.get_ref().status(), ServingStatus::Serving);
    assert_eq!(health.check(about("other")).await.unwrap_err().code(), tonic::Code::NotFound);
    dev.signal("n1", Signal::TERM);
    assert_eq!(news.message().await.unwrap().unwrap().status(), ServingStatus::NotServing);
}
