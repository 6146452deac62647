#include "origin/keys/key_service.h"

#include <algorithm>

#include "auth/downloader.h"
#include "util/modules.h"
#include "util/text_file.h"

namespace touchline::origin {

key_service_call key_service_over_http(const cluster::key_service_settings& settings) {
  return [settings](const std::string& url, const std::string& document) {
    static const auto& loaded = util::load_module<auth::downloader>("downloader", "cpix_url");
    auth::download_request request{.url = url,
                                   .ca_file = settings.ca_file,
                                   .body = document,
                                   .headers = {"Content-Type: application/xml", "X-Speke-Version: 2.0"},
                                   .certificate_file = settings.certificate_file,
                                   .key_file = settings.key_file};
    if (!settings.headers_file.empty()) {
      std::ranges::copy(util::read_lines(settings.headers_file), std::back_inserter(request.headers));
    }
    return loaded.download(request);
  };
}

}  // namespace touchline::origin
