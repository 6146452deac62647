// An origin's part in a backup: the store's keys as of one revision of etcd, a page at a time, and its blobs.
#pragma once

#include "cluster/config/settings.h"
#include "cluster/revocation_pages.h"
#include "feed/origin/source.h"
#include "http/http_server.h"
#include "origin/archive/archive_store.h"
#include "origin/etcd/etcd.h"

namespace touchline::origin {

class backup_routes {
 public:
  backup_routes(const cluster::node_settings& settings, etcd& store, feed::source& blobs,
                archive_store& archived, const cluster::revocation_pages& revocations)
      : settings_(settings), store_(store), blobs_(blobs), archive_(archived), revocations_(revocations) {}

  /// Answers GET /v1/backup/keys/FOLDER, /v1/backup/blobs/[MATCH/PAGE/]HASH and /v1/backup/revocations/PAGE.
  /// False if the path is not under /v1/backup.
  bool handle(const http::request& request, const http::response_handle& reply);

 private:
  struct page;

  void fill(const std::shared_ptr<page>& reading);
  void send_keys(std::string_view folder, const http::request& request, const http::response_handle& reply);
  void send_revocations(cluster::page_id id, const http::response_handle& reply) const;

  const cluster::node_settings& settings_;
  etcd& store_;
  feed::source& blobs_;
  archive_store& archive_;
  const cluster::revocation_pages& revocations_;
};

}  // namespace touchline::origin
