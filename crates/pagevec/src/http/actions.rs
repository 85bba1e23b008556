//! The actions that a key can have, and the access levels that stand for sets of them.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A class of requests. The route table names the actions of each route.
#[derive(Clone, Copy, Debug, Deserialize, Serialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Query,
    Metadata,
    Metrics,
    Upsert,
    Patch,
    Delete,
    Schema,
    Import,
    Export,
    CreateSnapshot,
    DeleteNamespace,
    ReleaseSnapshot,
    RestoreSnapshot,
    Purge,
    /// The operations on a whole cluster.
    Admin,
}

impl Action {
    /// Returns the lowest access level that includes the action.
    pub fn get_min_access(self) -> Access {
        match self {
            Self::Query | Self::Metadata | Self::Metrics => Access::ReadOnly,
            Self::Upsert
            | Self::Patch
            | Self::Delete
            | Self::Schema
            | Self::Import
            | Self::Export
            | Self::CreateSnapshot
            | Self::DeleteNamespace => Access::ReadWrite,
            Self::ReleaseSnapshot | Self::RestoreSnapshot | Self::Purge | Self::Admin => Access::Admin,
        }
    }
}

impl fmt::Display for Action {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// Each level includes the actions of the previous one.
#[derive(Clone, Copy, Debug, Deserialize, Serialize, PartialEq, Eq, PartialOrd, Ord)]
#[serde(rename_all = "kebab-case")]
pub enum Access {
    ReadOnly,
    ReadWrite,
    Admin,
}

impl fmt::Display for Access {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// The actions of one key.
#[derive(Debug)]
pub enum Grant {
    Access(Access),
    Actions(Vec<Action>),
}

impl Grant {
    pub fn includes_action(&self, action: Action) -> bool {
        match self {
            Self::Access(access) => action.get_min_access() <= *access,
            Self::Actions(actions) => actions.contains(&action),
        }
    }
}
