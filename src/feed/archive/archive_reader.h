// An edge's way to old video, in the archive or the live store. Each page and each blob has an owner in the
// site, so a site fetches it once and its edges' caches add up. Owners ask through one edge, the *gateway*,
// so that one budget covers the site's link. The caches have budgets of their own: old video never pushes
// live video out, and memory does not depend on the archive's length.
#pragma once

#include "cluster/gossip.h"
#include "cluster/map_view.h"
#include "feed/archive/archive_access.h"
#include "feed/archive/fetch_queue.h"
#include "feed/archive/page.h"
#include "feed/blobs/blob_fetcher.h"
#include "feed/match_replica.h"
#include "util/lru_cache.h"
#include "util/metrics.h"

namespace touchline::feed {

class archive_reader final : public archive_access {
 public:
  archive_reader(util::scheduler& clock, rpc::transport& peers, const cluster::map_view& view,
                 const cluster::gossip& site, match_replica& matches, const blob_cache& live,
                 blob_fetcher& feed);

  void recall(const match& of, segment_number number, callback done) override;
  void recall_named(const match& of, const std::string& name, callback done) override;
  void read_page(const match& of, page_number page, archive_link::callback done) override;
  void read_blob(const match& of, segment_number number, const std::string& hash,
                 archive_link::callback done) override;

  [[nodiscard]] shared_bytes held(std::string_view hash) const;
  /// Gets a blob that only recalled seals name. Null if it is not one, or the archive does not supply it.
  void fetch_recalled(const std::string& hash, const std::function<void(shared_bytes)>& done);
  /// Lets go of what nobody has asked for lately.
  void expire();

 private:
  using page_key = std::pair<match_id, page_number>;

  void read(const archive::item& wanted, bool for_site_peer, archive_link::callback done);
  [[nodiscard]] std::vector<node_id> sources_of(const std::string& key, bool for_site_peer) const;
  void fetch_for_site(const std::string& hash, const fetch_queue::fetch& from_origins,
                      const archive_link::callback& done);
  [[nodiscard]] node_id gateway() const;
  void read_and_recall(const match& of, const archive::item& wanted, callback done);
  /// False if the bytes are not a page.
  bool add_recalled(match_id id, const std::string& bytes);

  util::scheduler& clock_;
  const rpc::transport& peers_;
  const cluster::map_view& view_;
  const cluster::gossip& site_;
  match_replica& matches_;
  const blob_cache& live_;
  blob_fetcher& feed_;
  archive_link link_;
  fetch_queue queue_;
  mutable util::lru_cache<std::string, shared_bytes> bytes_;   // a blob's key is its hash
  std::set<std::pair<std::string, page_key>> places_;          // of the blobs that recalled seals name
  util::lru_cache<page_key, std::shared_ptr<void>> recalled_;  // a value's end takes its page from the match
  prometheus::Gauge& cache_bytes_ =
      util::gauge("touchline_archive_cache_bytes", "Archived segments and seals kept in memory.");
  prometheus::Counter& failures_ = util::counter("touchline_archive_fetch_failures_total",
                                                 "Archived segments and pages that nobody supplied in time.");
};

}  // namespace touchline::feed
