// An origin's whole part in the archive, put together. It has no sockets, threads or clock of its own.
#pragma once

#include "origin/archive/archive_repair.h"
#include "origin/archive/archive_server.h"
#include "origin/archive/archiver.h"
#include "origin/archive/bucket_claims.h"
#include "origin/archive/replay_bills.h"
#include "origin/ingest/publishing.h"

namespace touchline::origin {

struct archive_options {
  std::filesystem::path data_dir;
  std::shared_ptr<const shelf> bucket;
  std::uint32_t mbit_s = 0;
  offload readers;
  offload writers;
  offload uploaders;
  disk_shelf::space_query space;  // if it is empty, the file system is asked
};

class origin_archive {
 public:
  origin_archive(util::scheduler& clock, rpc::transport& peers, publishing& live,
                 const archive_options& options)
      : link_(clock, peers, std::bind_front(&archive_server::serve, &server_)),
        context_{clock,
                 live.requests().context().view,
                 live.feed(),
                 live.own_blobs(),
                 link_,
                 std::make_shared<disk_shelf>(options.data_dir / archive_folder, live.own_blobs().folder(),
                                              options.space),
                 options.bucket,
                 options.readers,
                 options.writers,
                 options.uploaders},
        server_(context_, store_, options.mbit_s),
        indexes_(context_, store_, live.requests()),
        claims_(context_, options.data_dir),
        bills_(live.requests()),
        timer_(clock, util::priority::upkeep) {
    timer_.every(1000, [this] { problem_count_.Set(static_cast<double>(problems().size())); });
  }

  [[nodiscard]] archive_store& store() { return store_; }
  [[nodiscard]] std::size_t missing_pages() const { return repair_.missing_pages(); }
  [[nodiscard]] bool has_caught_up() const { return repair_.has_caught_up(); }
  /// For the status.
  [[nodiscard]] std::vector<std::string> problems() const {
    std::vector<std::string> found = repair_.problems();
    for (const auto& [work, error] : {std::pair("add to the archive", archiver_.lasting_error()),
                                      std::pair("use the archive's bucket", mover_.lasting_error())}) {
      if (!error.empty()) {
        found.push_back(
            fmt::format("{} cannot {}: {}", context_.view.node(context_.view.self()).name(), work, error));
      }
    }
    return found;
  }

 private:
  feed::archive_link link_;
  archive_context context_;
  archive_store store_{context_};
  archive_server server_;
  index_writer indexes_;
  archiver archiver_{context_, store_, indexes_};
  bucket_mover mover_{context_, store_, indexes_};
  archive_repair repair_{context_, store_, indexes_};
  bucket_claims claims_;
  replay_bills bills_;
  util::timer timer_;
  prometheus::Gauge& problem_count_ = util::gauge(
      "touchline_archive_problems", "Troubles with the archive that this origin lists in the status");
};

}  // namespace touchline::origin
