// The client of a real etcd, by gRPC over mutual TLS. A slow etcd gets no more work, and no
// more handshakes, for being slow.
//
// - A member has only so many requests open. Further calls wait here, and one that times out here is never
// sent.
// - A request outlasts its call, since giving up on it would close its connection.
// - A frozen member says nothing, so a call that takes much longer than usual is also sent to another member,
//   within that member's retry budget. The first answer wins.
// - A call goes to the same member again only once its copy there has failed, or after an election: a write
//   that was passed to the old leader is lost, and etcd does not say so for seconds.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cluster/config/settings.h"
#include "cluster/origin_timings.h"
#include "http/http_client.h"
#include "origin/etcd/etcd.h"
#include "rpc/retry.h"
#include "util/metrics.h"

namespace touchline::origin {

class etcd_gateway final : public etcd {
 public:
  etcd_gateway(io::loop& loop, const cluster::etcd_access& access, http::http_client_options client);
  ~etcd_gateway() override;

  void run(const transaction& work, callback done) override;
  void change_member() override;
  void set_endpoints(const std::vector<std::string>& urls);
  void set_timings(const cluster::origin_timings& timings) { timings_ = timings; }
  /// The first endpoint, which is on this machine, has answered a read. A far member costs a round trip more.
  void own_member_answers();

 private:
  struct call;
  struct attempt;
  using attempt_id = std::pair<std::uint64_t, std::size_t>;  // its call, and its place among that call's
  /// A member's open reads, or its open writes. Reads have room of their own, as they tell of an election.
  struct quota {
    std::size_t open = 0;
    std::uint64_t newest_answered = 0;  // call
    rpc::retry_budget retries;
  };
  struct member {
    member(util::scheduler& clock, std::string address) : url(std::move(address)), redial(clock, redials) {}

    std::string url;
    quota reads;
    quota writes;
    bool retired = false;
    bool down = false;  // until `redial` says to try it again
    rpc::retry_budget redials;
    rpc::retry_loop redial;
  };

  [[nodiscard]] member* first_in_use();
  void send_all_due();
  void send_if_due(std::uint64_t id, call& pending);
  /// Those that have room and no copy of the call, the best first.
  std::vector<member*> candidates(const call& pending, const std::vector<const member*>& asked);
  void send(std::uint64_t id, call& pending, std::unique_ptr<attempt> copy);
  void on_response(attempt_id which, member& from, const http::client_response& response);
  void on_failure(call& pending, const member& from);
  void mark_down(member& which);
  void note_term(std::int64_t term);
  void forget_writes_at(const member& which);
  void finish(std::uint64_t id, outcome result);
  [[nodiscard]] millis distance_ms(const call& pending) const;
  [[nodiscard]] millis hedge_after_ms(const call& pending) const;
  [[nodiscard]] std::string why_silent() const;

  io::loop& loop_;
  std::string prefix_;
  std::deque<member> members_;   // attempts point into it, so it only grows
  std::size_t in_use_ = 0;       // those that are not retired
  member* preferred_ = nullptr;  // it answered when another did not, or is the nearest
  std::int64_t term_ = 0;        // Raft's, as of the last answer
  double usual_answer_ms_ = 0;   // beyond what distance explains
  cluster::origin_timings timings_;
  util::timer damage_seen_{loop_};  // pending for a while after change_member()
  std::uint64_t calls_made_ = 0;
  std::map<std::uint64_t, std::unique_ptr<call>> calls_;
  std::map<attempt_id, std::unique_ptr<attempt>> attempts_;  // those that may still be answered
  prometheus::Counter& failures_ =
      util::counter("touchline_etcd_failures_total", "Transactions that no etcd member answered");
  prometheus::Counter& repeats_ =
      util::counter("touchline_etcd_repeats_total", "Transactions sent again to another etcd member");
  prometheus::Counter& corrupt_answers_ = util::counter("touchline_etcd_corrupt_answers_total",
                                                        "Answers of etcd members that failed their checksum");
  http::http_client http_;
};

}  // namespace touchline::origin
