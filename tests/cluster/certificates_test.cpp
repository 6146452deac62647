#include "cluster/config/certificates.h"

#include <gtest/gtest.h>
#include <openssl/pem.h>

#include <memory>

namespace touchline::cluster {
namespace {

TEST(certificates, are_valid_by_a_clock_that_has_been_reset_or_is_far_ahead) {
  const certified_key authority = make_authority();
  for (const std::string& text : {authority.certificate, issue_certificate(authority, {}).certificate}) {
    const std::unique_ptr<BIO, decltype(&BIO_free_all)> reader(BIO_new_mem_buf(text.c_str(), -1),
                                                               BIO_free_all);
    const std::unique_ptr<X509, decltype(&X509_free)> read(
        PEM_read_bio_X509(reader.get(), nullptr, nullptr, nullptr), X509_free);
    ASSERT_NE(read, nullptr);
    EXPECT_EQ(ASN1_TIME_cmp_time_t(X509_get0_notBefore(read.get()), 0), -1);
    EXPECT_EQ(ASN1_TIME_cmp_time_t(X509_get0_notAfter(read.get()), std::time_t{1} << 34), 1);
  }
}

}  // namespace
}  // namespace touchline::cluster
