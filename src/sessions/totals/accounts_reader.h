// What operators read of the impressions. It works alike at an edge and at an origin.
#pragma once

#include "sessions/client/session_client.h"
#include "sessions/session_context.h"
#include "sessions/totals/monotonic_totals.h"

namespace touchline::sessions {

/// As accounts::totals_of.
std::optional<totals> readable_totals(const monotonic_totals& counted, const cluster::map_view& view,
                                      const cluster::cluster_clock& time, match_id match);

class accounts_reader final : public accounts {
 public:
  accounts_reader(const session_context& context, quorum_client& quorum, const monotonic_totals& counted,
                  cluster::saved_revocations& lasting)
      : clock_(context.clock),
        view_(context.view),
        time_(context.time),
        quorum_(quorum),
        counted_(counted),
        lasting_(lasting) {}

  [[nodiscard]] std::optional<totals> totals_of(match_id match) const override;
  [[nodiscard]] std::optional<std::uint64_t> lost(match_id match,
                                                  std::optional<shard_id> shard) const override;
  void runs_of(match_id match, bill_id bill, session_id session,
               std::function<void(std::optional<std::vector<impression_run>>)> done) override;
  void stretches_of(match_id match, bill_id bill,
                    std::function<void(std::optional<stretch_table>)> done) override;
  void deliveries_of(match_id match, bill_id bill,
                     std::function<void(std::optional<delivery_totals>)> done) override;
  void export_page(match_id match, bill_id bill, std::uint64_t cursor,
                   std::function<void(std::optional<session_page>)> done) override;
  void audience_of(match_id match, bill_id bill, const audience_query& query, std::uint64_t cursor,
                   std::function<void(std::optional<audience_page>)> done) override;
  void viewer_of(match_id match, session_id session,
                 std::function<void(std::optional<viewer_profile>)> done) override;
  void sessions_of(match_id match, member_id member, audience_callback done) override;
  void find_session(match_id match, member_layout layout, session_id session, lookup_callback done) override;
  void find_member(match_id match, member_layout layout, member_id member, lookup_callback done) override;
  void revoke(match_id match, session_id session, std::function<void(bool)> done) override;
  void erase_member(match_id match, member_layout layout, member_id member, millis now_ms,
                    erasure_callback done) override;

  /// The session has been revoked at its replicas, and belongs in the map.
  void note_revoked(const cluster::revoked_session& session) { unlisted_[session.key()] = session; }
  /// By key, those that this node's map still lacks, of matches that are not over.
  const std::map<std::uint64_t, cluster::revoked_session>& unlisted_revocations();

  /// How many shards hold the bill, or with none, all that the totals count. The map may lack some of them,
  /// and then they do not answer.
  [[nodiscard]] std::uint32_t shard_count(bill_id bill) const;

 private:
  /// `done` says whether the map came to list something in time. Until then only this node knows of it.
  void await_listing(const std::function<bool()>& is_listed, std::function<void(bool)> done,
                     millis waited_ms = 0);
  [[nodiscard]] bool needs_listing(const cluster::revoked_session& session) const;
  /// A profile can reach the replicas after its member's erasure, or come back with a backup.
  [[nodiscard]] viewer_profile unless_erased(viewer_profile viewer, match_id match, session_id session) const;

  util::scheduler& clock_;
  const cluster::map_view& view_;
  const cluster::cluster_clock& time_;
  quorum_client& quorum_;
  const monotonic_totals& counted_;
  cluster::saved_revocations& lasting_;
  std::map<std::uint64_t, cluster::revoked_session> unlisted_;
};

}  // namespace touchline::sessions
