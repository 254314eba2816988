#pragma once

#include "tariff/store/rpc.h"
#include "tariff/wire/etcd.pb.h"

namespace tariff::store {

namespace etcd = wire::etcd;

inline constexpr Method<etcd::RangeRequest, etcd::RangeResponse> kRange{"/etcdserverpb.KV/Range"};
inline constexpr Method<etcd::TxnRequest, etcd::TxnResponse> kTxn{"/etcdserverpb.KV/Txn"};
inline constexpr Method<etcd::DeleteRangeRequest, etcd::Empty> kDeleteRange{"/etcdserverpb.KV/DeleteRange"};
inline constexpr Method<etcd::CompactionRequest, etcd::Empty> kCompact{"/etcdserverpb.KV/Compact"};
inline constexpr Method<etcd::WatchRequest, etcd::WatchResponse> kWatch{"/etcdserverpb.Watch/Watch"};

inline constexpr Method<etcd::Empty, etcd::MemberListResponse> kMemberList{
    "/etcdserverpb.Cluster/MemberList"};
inline constexpr Method<etcd::MemberAddRequest, etcd::MemberAddResponse> kMemberAdd{
    "/etcdserverpb.Cluster/MemberAdd"};
inline constexpr Method<etcd::MemberRequest, etcd::Empty> kMemberRemove{"/etcdserverpb.Cluster/MemberRemove"};
inline constexpr Method<etcd::MemberRequest, etcd::Empty> kMemberUpdate{"/etcdserverpb.Cluster/MemberUpdate"};
inline constexpr Method<etcd::MemberRequest, etcd::Empty> kMemberPromote{
    "/etcdserverpb.Cluster/MemberPromote"};

inline constexpr Method<etcd::Empty, etcd::StatusResponse> kStatus{"/etcdserverpb.Maintenance/Status"};
inline constexpr Method<etcd::AlarmRequest, etcd::AlarmResponse> kAlarm{"/etcdserverpb.Maintenance/Alarm"};
inline constexpr Method<etcd::Empty, etcd::Empty> kDefragment{"/etcdserverpb.Maintenance/Defragment"};
inline constexpr Method<etcd::MemberRequest, etcd::Empty> kMoveLeader{"/etcdserverpb.Maintenance/MoveLeader"};
inline constexpr Method<etcd::Empty, etcd::SnapshotResponse> kSnapshot{"/etcdserverpb.Maintenance/Snapshot"};

}  // namespace tariff::store
