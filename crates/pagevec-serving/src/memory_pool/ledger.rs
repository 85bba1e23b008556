//! The rules by which the pool grants memory.

use pagevec_index::PageStage;

/// This fraction of the pool is the express region, up to [`MAX_EXPRESS_BYTES`].
const EXPRESS_DIVISOR: usize = 4;
const MAX_EXPRESS_BYTES: usize = 256 << 20;
/// The express region grants a reservation only if this many of its size are free. So however many requests of one
/// size there are, smaller ones find room.
const MIN_FREE_EXPRESS_COUNT: usize = 8;
/// Unless it is a single reservation, a class has no more than this in the general region. More large requests at
/// once would only take CPU time and store bandwidth from the small ones.
const MAX_CLASS_BYTES: usize = 768 << 20;
/// The same limit for the class of each [`PageStage`], as a fraction of the node's memory. One request can have many batches.
const SCAN_DIVISOR: usize = 8;
/// [`MemoryClass::Load`] has at most half of the node's memory in each region, or this if it is more.
const MIN_LOAD_BYTES: usize = 16 << 20;
/// [`MemoryClass::ImportPart`] has at most this fraction of the node's memory. One `pagevec import` needs 5/8.
const IMPORT_PART_RATIO: f64 = 0.75;

/// What memory is for. A task that holds a reservation waits only for one of a later class, from [`Self::ExportPart`] on.
/// Each such class can always have one reservation, even beyond the capacity. So there is no deadlock, also
/// between nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum MemoryClass {
    /// The body of a request, and what is decoded from it.
    Body,
    /// The same for a part of an import on an indexer, whose builds leave the pool none of the node's memory. It is never
    /// in the express region, so that the limit of its class covers all parts.
    ImportPart,
    /// The records that a request reads, and the rows that it returns.
    Result,
    /// The rows of one part of an export, whose version holds a [`Self::Body`] reservation.
    ExportPart,
    /// A write on the committer, and its log object.
    Commit,
    /// The ids that the filter of a write matches.
    Match,
    /// The sets of ids that a filter gets for unindexed patches.
    Rewrite,
    /// The encoded filter of a subquery to another node.
    SentFilter,
    /// The filter of a subquery from another node.
    Filter,
    /// The segments that a batch loads beyond the limit on concurrent batches.
    Batch,
    /// The pages of [`PageStage::Filter`] that a batch of segments needs. It holds them while it waits for those of the
    /// later stages, so each stage has its own class.
    Scan,
    ScanPostings,
    ScanStrings,
    ScanMask,
    ScanColumns,
    ScanKeys,
    /// The read buffer of a page.
    Load,
}

impl From<PageStage> for MemoryClass {
    fn from(stage: PageStage) -> Self {
        match stage {
            PageStage::Filter => Self::Scan,
            PageStage::Postings => Self::ScanPostings,
            PageStage::Strings => Self::ScanStrings,
            PageStage::Mask => Self::ScanMask,
            PageStage::Columns => Self::ScanColumns,
            PageStage::Keys => Self::ScanKeys,
        }
    }
}

pub(super) const CLASS_COUNT: usize = MemoryClass::Load as usize + 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PoolSection {
    /// Has no queue.
    Express,
    /// Serves each class in the order of arrival, and the classes in turn.
    General,
    /// What requests retain while they wait for a larger reservation. It has the size of the express region, and lies
    /// beyond the capacity, so that the waiters block neither each other nor any other request.
    Suspended,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Grant {
    pub class: MemoryClass,
    pub region: PoolSection,
    pub byte_count: usize,
}

#[derive(Clone, Copy)]
pub(super) struct Capacity {
    pub express_bytes: usize,
    pub general_bytes: usize,
    import_part_bytes: usize,
    scan_bytes: usize,
    load_bytes: usize,
}

impl Capacity {
    pub fn new(byte_count: usize, node_bytes: usize) -> Self {
        let express_bytes = MAX_EXPRESS_BYTES.min(byte_count / EXPRESS_DIVISOR);
        Self {
            express_bytes,
            general_bytes: byte_count - express_bytes,
            import_part_bytes: MAX_CLASS_BYTES.min((node_bytes as f64 * IMPORT_PART_RATIO) as usize),
            scan_bytes: MAX_CLASS_BYTES.min(node_bytes / SCAN_DIVISOR),
            load_bytes: (node_bytes / 2).clamp(MIN_LOAD_BYTES, MAX_CLASS_BYTES),
        }
    }

    pub fn get_byte_count(self) -> usize {
        self.express_bytes + self.general_bytes
    }

    /// Returns the limit for several reservations of `class` in the general region.
    pub fn get_class_bytes(self, class: MemoryClass) -> usize {
        match class {
            MemoryClass::ImportPart => self.import_part_bytes,
            MemoryClass::Load => self.load_bytes,
            _ if class >= MemoryClass::Scan => self.scan_bytes,
            _ => MAX_CLASS_BYTES,
        }
    }
}

/// The sums of the live grants.
#[derive(Default)]
pub(super) struct Ledger {
    express_bytes: [usize; CLASS_COUNT],
    general_bytes: [usize; CLASS_COUNT],
    suspended_bytes: usize,
}

impl Ledger {
    pub fn get_used_bytes(&self) -> usize {
        self.express_bytes.iter().chain(&self.general_bytes).sum::<usize>() + self.suspended_bytes
    }

    fn get_counter(&mut self, grant: Grant) -> &mut usize {
        match grant.region {
            PoolSection::Express => &mut self.express_bytes[grant.class as usize],
            PoolSection::General => &mut self.general_bytes[grant.class as usize],
            PoolSection::Suspended => &mut self.suspended_bytes,
        }
    }

    pub fn add_grant(&mut self, grant: Grant) {
        *self.get_counter(grant) += grant.byte_count;
    }

    pub fn remove_grant(&mut self, grant: Grant) {
        *self.get_counter(grant) -= grant.byte_count;
    }

    pub fn fits_express_region(&self, capacity: Capacity, class: MemoryClass, byte_count: usize) -> bool {
        self.express_bytes.iter().sum::<usize>() + MIN_FREE_EXPRESS_COUNT * byte_count
            <= capacity.express_bytes
            && class != MemoryClass::ImportPart
            && (class != MemoryClass::Load
                || self.express_bytes[class as usize] + byte_count <= capacity.load_bytes)
    }

    pub fn fits_suspended_region(&self, capacity: Capacity, byte_count: usize) -> bool {
        self.suspended_bytes + byte_count <= capacity.express_bytes
    }

    pub fn fits_class_limit(&self, capacity: Capacity, class: MemoryClass, byte_count: usize) -> bool {
        let class_bytes = self.general_bytes[class as usize];
        class_bytes == 0 || class_bytes + byte_count <= capacity.get_class_bytes(class)
    }

    pub fn fits_general_region(&self, capacity: Capacity, byte_count: usize) -> bool {
        let used_bytes: usize = self.general_bytes.iter().sum();
        // The capacity can fall below the size of a queued request.
        used_bytes == 0 || used_bytes + byte_count <= capacity.general_bytes
    }

    /// Like [`Self::fits_general_region`], but without the classes that always proceed, and so release their memory.
    pub fn fits_beside_requests(&self, capacity: Capacity, byte_count: usize) -> bool {
        let request_bytes: usize = self.general_bytes[..MemoryClass::ExportPart as usize].iter().sum();
        request_bytes + byte_count <= capacity.general_bytes
    }

    pub fn may_exceed_capacity(&self, class: MemoryClass) -> bool {
        class >= MemoryClass::ExportPart && self.general_bytes[class as usize] == 0
    }
}
