//! How a call says which cluster it means, since an address can pass from one cluster to another.

use tessera_model::ClusterId;
use tonic::metadata::{AsciiMetadataValue, MetadataMap};
use tonic::service::Interceptor;
use tonic::{Request, Status};

use crate::Invalid;

const METADATA_KEY: &str = "tessera-cluster";

/// A cluster's id as people and metadata write it.
pub fn format_cluster(cluster: ClusterId) -> String {
    format!("{:016x}", cluster.0)
}

pub fn parse_cluster(text: &str) -> Result<ClusterId, Invalid> {
    let id = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
    let problem = "must be the 16 hexadecimal digits that `tessera status` shows";
    id.map(ClusterId).ok_or_else(|| Invalid::new(METADATA_KEY, problem))
}

/// The cluster that a caller means, if it says so. As an interceptor, it says so in every call.
#[derive(Clone, Copy, Debug)]
pub struct MeantCluster(pub Option<ClusterId>);

impl MeantCluster {
    pub fn of(metadata: &MetadataMap) -> Result<Self, Invalid> {
        let text = metadata.get(METADATA_KEY).map(|value| value.to_str().unwrap_or_default());
        text.map(parse_cluster).transpose().map(Self)
    }

    /// Refuses the call unless it is meant for a node of this cluster, or for any node.
    pub fn check(self, ours: Option<ClusterId>) -> Result<(), Status> {
        let Some(meant) = self.0.filter(|&meant| Some(meant) != ours) else { return Ok(()) };
        let place = ours.map_or("no cluster yet".into(), |ours| format!("cluster {}", format_cluster(ours)));
        let meant = format_cluster(meant);
        Err(Status::not_found(format!("the call is for cluster {meant}, but the node is in {place}")))
    }
}

impl Interceptor for MeantCluster {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        if let Some(cluster) = self.0 {
            let value = AsciiMetadataValue::try_from(format_cluster(cluster)).expect("digits are ASCII");
            request.metadata_mut().insert(METADATA_KEY, value);
        }
        Ok(request)
    }
}
