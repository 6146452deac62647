// Answers other nodes' requests about the archive, within a stated rate, so that rewinding and repair take
// only a bounded share of the link and the loop that live video needs.
#pragma once

#include <deque>

#include "origin/archive/archive_store.h"
#include "util/token_bucket.h"

namespace touchline::origin {

class archive_server {
 public:
  archive_server(const archive_context& context, archive_store& store, std::uint32_t mbit_s);

  void serve(node_id from, const archive::request& asked, archive_store::read_callback done);

 private:
  struct waiting_read {
    archive::item wanted;
    bool for_origin = false;
    millis asked_ms = 0;
    archive_store::read_callback done;
  };

  void wake(millis delay_ms);
  void start_reads();

  const archive_context& context_;
  archive_store& store_;
  util::token_bucket kilobytes_;
  std::deque<waiting_read> waiting_;
  std::size_t reading_ = 0;
  util::timer timer_;
  prometheus::Counter& blobs_sent_ =
      util::counter("touchline_archive_blobs_sent_total", "Old segments, inits and logos sent to sites");
  prometheus::Counter& unserved_ = util::counter(
      "touchline_archive_unserved_total", "Requests for the archive that were refused after too long a wait");
};

}  // namespace touchline::origin
