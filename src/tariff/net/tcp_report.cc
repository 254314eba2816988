// Apart, because the C library's tcp_info lacks these fields, and its header clashes with the kernel's.
#include "tariff/net/tcp_report.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>

namespace tariff {

std::optional<TcpReport> TcpReport::Of(int socket) {
  using std::chrono::milliseconds;
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return std::nullopt;
  return TcpReport{.least_round_trip = Duration(info.tcpi_min_rtt),
                   .lost = int64_t{info.tcpi_total_retrans} - info.tcpi_dsack_dups,
                   .gaps = info.tcpi_rcv_ooopack,
                   .packets = info.tcpi_data_segs_out + info.tcpi_data_segs_in,
                   .unacknowledged = info.tcpi_unacked > 0,
                   .timed_out = info.tcpi_retransmits > 0,
                   .timeout = Duration(info.tcpi_rto),
                   .since_sent = milliseconds(info.tcpi_last_data_sent),
                   .since_heard = milliseconds(std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv))};
}

}  // namespace tariff
