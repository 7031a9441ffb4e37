//! Certificates as a company's own authority issues them, made by `openssl`.

use std::fs;
use std::process::Command;
use std::time::{Duration, SystemTime};

use tempfile::TempDir;
use tessera_access::{Authority, Identity, Port, Role, Tls};
use tokio::net::{TcpListener, TcpStream};

const P256: &str = "ec -pkeyopt ec_paramgen_curve:P-256";
const P384: &str = "ec -pkeyopt ec_paramgen_curve:P-384";
const P521: &str = "ec -pkeyopt ec_paramgen_curve:P-521";
const DAY: Duration = Duration::from_secs(24 * 60 * 60);

struct Order {
    key: &'static str,
    issuing_key: &'static str,
    units: &'static str,
    usage: &'static str,
    chain: &'static [&'static str],
    trusted: &'static [&'static str],
}

const USUAL: Order = Order {
    key: P256,
    issuing_key: P256,
    units: "/OU=node",
    usage: "clientAuth,serverAuth",
    chain: &["tls", "issuing"],
    trusted: &["root"],
};

impl Order {
    fn load(self) -> Result<Tls, String> {
        let folder = TempDir::new().unwrap();
        let issue = |name: &str, key: &str, rest: &str| {
            let line =
                format!("req -x509 -days 90 -noenc -keyout {name}.key -out {name}.crt -newkey {key} {rest}");
            let made = Command::new("openssl").args(line.split(' ')).current_dir(&folder).output().unwrap();
            assert!(made.status.success(), "{made:?}");
        };
        let is_authority = "-addext basicConstraints=critical,CA:TRUE";
        issue("root", P256, &format!("-subj /CN=root {is_authority}"));
        issue(
            "issuing",
            self.issuing_key,
            &format!("-subj /CN=issuing -CA root.crt -CAkey root.key {is_authority}"),
        );
        issue(
            "former",
            P256,
            &format!("-subj /CN=former -CA root.crt -CAkey root.key -days 1 {is_authority}"),
        );
        let Self { units, usage, .. } = self;
        let fields = format!(
            "-subj /O=Company{units}/CN=db1 -CA issuing.crt -CAkey issuing.key -addext basicConstraints=CA:FALSE \
             -addext extendedKeyUsage={usage} -addext subjectAltName=IP:127.0.0.1,URI:spiffe://company/db1"
        );
        issue("tls", self.key, &fields);
        for (file, parts) in [("tls.crt", self.chain), ("ca.crt", self.trusted)] {
            let read = |part| fs::read(folder.path().join(format!("{part}.crt"))).unwrap();
            fs::write(folder.path().join(file), Vec::from_iter(parts.iter().flat_map(read))).unwrap();
        }
        Tls::load(&folder).map_err(|error| error.to_string())
    }
}

#[tokio::test]
async fn usual_subjects_keys_and_chains_shake_hands() {
    for order in [
        Order { units: "/OU=Payments/OU=node/OU=Admin", ..USUAL },
        Order { key: "rsa:2048", issuing_key: P384, ..USUAL },
        Order { key: P384, issuing_key: "rsa:2048", ..USUAL },
        Order { key: "ed25519", ..USUAL },
        Order { chain: &["root", "issuing", "tls"], ..USUAL },
        Order { chain: &["tls"], trusted: &["root", "issuing"], ..USUAL },
        Order { trusted: &["issuing"], ..USUAL },
    ] {
        let (tls, listener) = (order.load().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let address = listener.local_addr().unwrap().to_string();
        let (dialled, accepted) =
            (TcpStream::connect(&address).await.unwrap(), listener.accept().await.unwrap().0);
        let (server, _client) =
            tokio::try_join!(tls.accept(Port::Peer, accepted), tls.connect(Port::Peer, &address, dialled))
                .unwrap();
        assert_eq!(server.peer().unwrap().to_string(), "db1 (node)");
        assert_eq!(tls.serve_at(&[&address]), Ok(()));
    }
}

#[test]
fn what_will_not_do_is_named() {
    for (order, words) in [
        (Order { units: "/OU=admin/OU=read-only", ..USUAL }, "one role"),
        (Order { units: "/OU=Payments", ..USUAL }, "one role"),
        (Order { key: P521, ..USUAL }, "CN=db1 is ECDSA P-521"),
        (Order { issuing_key: P521, ..USUAL }, "CN=issuing is ECDSA P-521"),
        (Order { key: "rsa:1024", ..USUAL }, "RSA of 1024 bits"),
        (Order { key: "ed448", ..USUAL }, "Ed448"),
        (Order { usage: "clientAuth", ..USUAL }, "serverAuth"),
        (Order { usage: "serverAuth", ..USUAL }, "client authentication"),
        (Order { chain: &["tls"], ..USUAL }, "UnknownIssuer"),
    ] {
        let error = order.load().unwrap_err();
        assert!(error.contains(words), "{error}");
    }
}

#[test]
fn renewal_is_due_by_the_share_of_life_that_is_left() {
    let (folder, now) = (TempDir::new().unwrap(), SystemTime::now());
    let authority = Authority::create(&folder.path().join("certs"), now + 1000 * DAY).unwrap();
    for (days, hours_before) in [(7, 42), (365, 14 * 24), (2000, 14 * 24)] {
        let holder =
            Identity { name: "a".into(), role: Role::Admin, prefixes: vec![], expires: now + days * DAY };
        let tls = Tls::load(authority.issue(&holder, &[]).unwrap()).unwrap();
        assert_eq!(tls.expires().duration_since(tls.renewal_due()).unwrap().as_secs() / 3600, hours_before);
    }
}

#[test]
fn an_intermediate_that_is_not_on_the_path_shortens_no_life() {
    let tls = Order { chain: &["tls", "issuing", "former"], ..USUAL }.load().unwrap();
    assert!(tls.expires() > SystemTime::now() + 89 * DAY);
}
