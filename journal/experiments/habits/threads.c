#include <omp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <stdint.h>
static uint64_t mix(uint64_t x,int n){while(n--)x=(x^x>>29)*0x9e3779b97f4a7c15+1;return x;}
static pthread_mutex_t m=PTHREAD_MUTEX_INITIALIZER; static int next,N,W,T; static uint64_t sum;
static struct {pthread_mutex_t m; uint64_t v[8000];} __attribute__((aligned(4096))) sh[64];
static void*q(void*_){int n=N,w=W;uint64_t r=0;for(;;){pthread_mutex_lock(&m);sum+=r;int i=next++;pthread_mutex_unlock(&m);if(i>=n)return 0;r=mix(i,w*(1+i%3)/2);}}
static void*h(void*p){long id=(long)p;int n=N/T,w=W;uint64_t x=id;for(int i=0;i<n;i++){x=mix(x,50);int s=(x>>20)%w?id:(x>>8)%T;pthread_mutex_lock(&sh[s].m);sh[s].v[(x>>40)%8000]+=x;pthread_mutex_unlock(&sh[s].m);}return 0;}
int main(int c,char**v){int n=N=atoi(v[2]),it=W=atoi(v[3]);char k=v[1][0];T=omp_get_max_threads();double t=omp_get_wtime();
if(k=='q'||k=='h'){pthread_t p[64];for(long i=0;i<T;i++)pthread_create(p+i,0,k=='q'?q:h,(void*)i);for(int i=0;i<T;i++)pthread_join(p[i],0);for(int i=0;i<T;i++)for(int j=0;j<8000;j++)sum+=sh[i].v[j];
printf("%c %d %d: %.2f %lx\n",k,n,it,omp_get_wtime()-t,sum);return 0;}
double*a=malloc(8L*n*n),*b=malloc(8L*n*n),*d=malloc(8L*n*n);
#pragma omp parallel for
for(int i=0;i<n;i++)for(int j=0;j<n;j++)a[i*n+j]=b[i*n+j]=(i*7+j*3)%11,d[i*n+j]=0;
double t1=omp_get_wtime();
if(k=='s')for(int k=0;k<it;k++){
#pragma omp parallel for
for(int i=1;i<n-1;i++)for(int j=1;j<n-1;j++)b[i*n+j]=.25*(a[i*n+j-1]+a[i*n+j+1]+a[(i-1)*n+j]+a[(i+1)*n+j]);
double*x=a;a=b;b=x;}
else{
#pragma omp parallel for
for(int i=0;i<n;i++)for(int k=0;k<n;k++){double x=a[i*n+k];for(int j=0;j<n;j++)d[i*n+j]+=x*b[k*n+j];}
a=d;}
printf("%c %d %d: %.2f (init %.2f) %a\n",k,n,it,omp_get_wtime()-t,t1-t,a[n*n/2+n/2]);}
