//! An authority vouches for nobody once it has expired, though the certificates that it issued have not.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use tessera_access::{Authority, Identity, Port, Role, Secured, Tls};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// A node's folder, from an authority of its own that lasts until then.
fn node(parent: &Path, name: &str, authority_expires: SystemTime) -> PathBuf {
    let holder =
        Identity { name: name.into(), role: Role::Node, prefixes: vec![], expires: SystemTime::now() + DAY };
    let authority = Authority::create(&parent.join(name), authority_expires).unwrap();
    authority.issue(&holder, &["127.0.0.1".into()]).unwrap()
}

fn trust_each_other(folders: [&Path; 2]) {
    let both = folders.map(|folder| fs::read(folder.join("ca.crt")).unwrap()).concat();
    folders.into_iter().for_each(|folder| fs::write(folder.join("ca.crt"), &both).unwrap());
}

async fn meet(server: &Tls, client: &Tls) -> (io::Result<Secured>, io::Result<Secured>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let (dialled, accepted) =
        (TcpStream::connect(&address).await.unwrap(), listener.accept().await.unwrap().0);
    tokio::join!(server.accept(Port::Client, accepted), client.connect(Port::Client, &address, dialled))
}

#[test]
fn a_certificate_of_an_expired_authority_is_not_loaded() {
    let parent = tempfile::tempdir().unwrap();
    let folder = node(parent.path(), "old", SystemTime::now() - Duration::from_secs(60));
    assert!(Tls::load(folder).unwrap_err().to_string().contains("the authority has expired"));
}

#[tokio::test]
async fn an_authority_that_expires_ends_open_connections_and_is_refused_by_both_sides() {
    let parent = tempfile::tempdir().unwrap();
    // A slow machine gets a longer life, until the two have met within it.
    let mut seconds = 2;
    let (expires, old, new, mut server, mut client) = loop {
        seconds *= 2;
        assert!(seconds <= 128, "the two never meet");
        let (parent, expires) =
            (parent.path().join(seconds.to_string()), SystemTime::now() + Duration::from_secs(seconds));
        let (old, new) = (node(&parent, "old", expires), node(&parent, "new", expires + DAY));
        trust_each_other([&old, &new]);
        if let [Ok(old), Ok(new)] = [old, new].map(Tls::load)
            && let (Ok(server), Ok(client)) = meet(&new, &old).await
        {
            break (expires, old, new, server, client);
        }
    };
    assert!(old.expires() <= expires && new.expires() > expires);

    while client.write_u8(0).await.and(client.flush().await).and(server.read_u8().await).is_ok() {
        assert!(SystemTime::now() < expires + Duration::from_secs(60), "the connection stays open");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    assert!(SystemTime::now() >= old.expires());
    assert!(meet(&new, &old).await.0.is_err());
    assert!(meet(&old, &new).await.1.is_err());
    assert!(matches!(meet(&new, &new).await, (Ok(_), Ok(_))));
}
